package roamlink;

/** Decides which call a full link carries. The caller's certificate must allow EMERGENCY. */
public enum Priority { LOW, NORMAL, HIGH, EMERGENCY }
