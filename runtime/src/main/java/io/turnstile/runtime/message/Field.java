package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A numbered field of a message. */
record Field(int number, Cardinality cardinality, ValueType valueType) {
  enum Cardinality {
    /** Written unless it has the default value. */
    SINGULAR,
    /** An {@link Optional}, written if it is present. */
    OPTIONAL,
    /** A {@link List}, written once for each element. */
    REPEATED
  }

  void addTo(WireValue.Message message, Object value) {
    switch (cardinality) {
      case SINGULAR -> {
        WireValue wireValue = valueType.toWireValue(value);
        if (!wireValue.isDefault()) {
          message.addField(number, wireValue);
        }
      }
      case OPTIONAL -> {
        if (((Optional<?>) value).isPresent()) {
          message.addField(number, valueType.toWireValue(((Optional<?>) value).get()));
        }
      }
      case REPEATED -> {
        for (Object element : (List<?>) value) {
          message.addField(number, valueType.toWireValue(element));
        }
      }
    }
  }

  /**
   * Reads one occurrence, and returns it merged with {@code earlier}, this method's last result.
   */
  @SuppressWarnings("unchecked") // A repeated field's result is the list that is created here.
  Object readOccurrence(int tag, CodedInputStream input, @Nullable Object earlier)
      throws IOException {
    Object value = valueType.readField(tag, input);
    if (cardinality != Cardinality.REPEATED) {
      return value;
    }
    List<Object> elements = earlier == null ? new ArrayList<>() : (List<Object>) earlier;
    elements.add(value);
    return elements;
  }

  /** Returns the Java value for the last result of {@link #readOccurrence}, if there was one. */
  Object toJavaValue(@Nullable Object occurrences) throws IOException {
    return switch (cardinality) {
      case SINGULAR -> occurrences == null ? valueType.createDefault() : occurrences;
      case OPTIONAL -> Optional.ofNullable(occurrences);
      case REPEATED ->
          occurrences == null
              ? Collections.emptyList()
              : Collections.unmodifiableList((List<?>) occurrences);
    };
  }
}
