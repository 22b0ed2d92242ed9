# Native code finds classes, constructors and methods by name.
-keep class roamlink.** { *; }
-dontwarn org.jetbrains.annotations.**
