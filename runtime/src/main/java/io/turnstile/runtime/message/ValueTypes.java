package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.turnstile.runtime.BinaryReader;
import io.turnstile.runtime.MalformedDataException;
import io.turnstile.runtime.message.Field.Cardinality;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Derives the {@link ValueType} of a Java type. Thread-safe. */
final class ValueTypes {
  private static final Map<Type, ValueType> CACHE =
      new ConcurrentHashMap<>(
          Map.of(
              boolean.class, ScalarType.BOOL,
              Boolean.class, ScalarType.BOOL,
              int.class, ScalarType.INT32,
              Integer.class, ScalarType.INT32,
              long.class, ScalarType.INT64,
              Long.class, ScalarType.INT64,
              byte[].class, ScalarType.BYTES,
              String.class, ScalarType.STRING,
              UUID.class, ScalarType.UUID_BYTES,
              long[].class, ScalarType.PACKED_FIXED64));

  private ValueTypes() {}

  static MessageType getMessageType(Class<?> type) {
    return getValueType(type) instanceof MessageType message
        ? message
        : new WrapperType(createField(1, type));
  }

  static Field createField(int number, Type type) {
    if (!(type instanceof ParameterizedType generic)) {
      return new Field(number, Cardinality.SINGULAR, getValueType(type));
    }
    boolean isList = generic.getRawType().equals(List.class);
    if (!isList && !generic.getRawType().equals(Optional.class)) {
      throw createUnsupportedException(type);
    }
    return new Field(
        number,
        isList ? Cardinality.REPEATED : Cardinality.OPTIONAL,
        getValueType(generic.getActualTypeArguments()[0]));
  }

  private static ValueType getValueType(Type type) {
    ValueType valueType = CACHE.get(type);
    if (valueType == null) {
      valueType = createValueType(type);
      CACHE.put(type, valueType);
    }
    return valueType;
  }

  private static ValueType createValueType(Type type) {
    if (type instanceof ParameterizedType) {
      return new WrapperType(createField(1, type));
    }
    if (type instanceof Class<?> declaration) {
      for (var field : declaration.getDeclaredFields()) {
        if (field.getName().equals(OpaqueEncoding.FIELD_NAME)) {
          return new OpaqueType(field);
        }
      }
      if (declaration.isEnum()) {
        return new EnumType(declaration);
      }
      if (declaration.isRecord()) {
        return new RecordType(declaration);
      }
      if (declaration.isSealed()) {
        return new SealedType(declaration);
      }
    }
    throw createUnsupportedException(type);
  }

  private static IllegalArgumentException createUnsupportedException(Type type) {
    return new IllegalArgumentException("type=" + type + " has no derivable message encoding");
  }

  /** A message with one field, for a whole message or an element that is not a message itself. */
  private record WrapperType(Field field) implements MessageType {
    @Override
    public WireValue.Message toWireValue(Object value) {
      var message = new WireValue.Message(1);
      field.addTo(message, value);
      return message;
    }

    @Override
    public Object readBody(CodedInputStream input) throws IOException {
      Object occurrences = null;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == field.number()) {
          occurrences = field.readOccurrence(tag, input, occurrences);
        } else {
          MessageType.skipField(tag, input);
        }
      }
      return field.toJavaValue(occurrences);
    }
  }

  /** A sealed interface, as a message with one {@code oneof} of its subtypes. */
  private static final class SealedType implements MessageType {
    private final Class<?> type;
    private final Class<?>[] subtypes;
    private final ValueType[] valueTypes;
    private final Numbering numbering;

    SealedType(Class<?> type) {
      this.type = type;
      subtypes = type.getPermittedSubclasses();
      numbering = new Numbering(type, subtypes.length);
      valueTypes = new ValueType[subtypes.length];
      for (int i = 0; i < subtypes.length; i++) {
        valueTypes[i] = getValueType(subtypes[i]);
      }
    }

    @Override
    public WireValue.Message toWireValue(Object value) {
      int index = 0;
      while (!subtypes[index].isInstance(value)) {
        index++;
      }
      var message = new WireValue.Message(1);
      message.addField(numbering.getNumber(index), valueTypes[index].toWireValue(value));
      return message;
    }

    @Override
    public Object readBody(CodedInputStream input) throws IOException {
      Object value = null;
      int number = 0;
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        number = WireFormat.getTagFieldNumber(tag);
        int index = numbering.findIndex(number);
        if (index < 0) {
          MessageType.skipField(tag, input);
        } else {
          value = valueTypes[index].readField(tag, input);
        }
      }
      if (value == null) {
        throw new MalformedDataException(
            "subtypeNumber=" + number + " is not defined for type=" + type.getName());
      }
      return value;
    }
  }

  private static final class EnumType implements ValueType {
    private final Class<?> type;
    private final Object[] constants;
    private final Numbering numbering;

    EnumType(Class<?> type) {
      this.type = type;
      constants = type.getEnumConstants();
      numbering = new Numbering(type, constants.length);
    }

    @Override
    public WireValue toWireValue(Object value) {
      return new WireValue.Varint(numbering.getNumber(((Enum<?>) value).ordinal()));
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
      return getConstant(input.readEnum());
    }

    @Override
    public Object createDefault() {
      return getConstant(0);
    }

    @Override
    public int getWireType() {
      return WireFormat.WIRETYPE_VARINT;
    }

    private Object getConstant(int number) {
      int index = numbering.findIndex(number);
      if (index < 0) {
        throw new MalformedDataException(
            "constantNumber=" + number + " is not defined for type=" + type.getName());
      }
      return constants[index];
    }
  }

  private static final class OpaqueType implements ValueType {
    private final OpaqueEncoding<Object> encoding;

    @SuppressWarnings("unchecked") // The encoding receives only values of its declaring type.
    OpaqueType(java.lang.reflect.Field declaration) {
      declaration.setAccessible(true);
      try {
        encoding = (OpaqueEncoding<Object>) declaration.get(null);
      } catch (IllegalAccessException e) {
        throw new LinkageError("field=" + declaration + " is inaccessible", e);
      }
    }

    @Override
    public WireValue toWireValue(Object value) {
      return new WireValue.Bytes(encoding.encoder().apply(value));
    }

    @Override
    public Object readValue(CodedInputStream input) throws IOException {
      return encoding.decoder().apply(new BinaryReader(input.readByteBuffer()));
    }

    @Override
    public Object createDefault() {
      return encoding.decoder().apply(new BinaryReader(new byte[0]));
    }
  }
}
