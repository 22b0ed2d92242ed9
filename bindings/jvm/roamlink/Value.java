package roamlink;

import java.lang.reflect.Field;
import java.util.StringJoiner;
import org.jetbrains.annotations.NotNull;

/** An immutable result with public fields. */
public abstract class Value {
  Value() {}

  @Override
  public final @NotNull String toString() {
    StringJoiner text = new StringJoiner(", ", getClass().getSimpleName() + "(", ")");
    for (Field field : getClass().getFields()) {
      try {
        text.add(field.getName() + "=" + field.get(this));
      } catch (IllegalAccessException error) {
        throw new AssertionError(error);
      }
    }
    return text.toString();
  }
}
