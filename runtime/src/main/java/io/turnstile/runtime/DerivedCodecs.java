package io.turnstile.runtime;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Derives codecs by reflection, for stored records. Peer messages use {@link
 * io.turnstile.runtime.message.MessageCodec}.
 *
 * <p>A record is its components in declaration order, an enum its ordinal, and a sealed interface
 * the index of the permitted subtype followed by that subtype. Declaration order is therefore part
 * of the format. Components can be {@code boolean}, {@code int}, {@code long}, {@code byte[]},
 * {@code String}, {@code UUID}, {@code List}, {@code Optional} and other supported types; none can
 * be null or recursive. A type with a public static field {@code CODEC} uses that codec once the
 * field is initialized.
 */
final class DerivedCodecs {
  private static final Map<Class<?>, Codec<?>> SCALAR_CODECS =
      Map.of(
          Boolean.class,
              Codec.<Boolean>of(
                  (value, writer) -> writer.writeByte(value ? 1 : 0),
                  reader -> reader.readUnsignedByte() != 0),
          Integer.class,
              Codec.<Integer>of(
                  (value, writer) -> writer.writeVarLong(value),
                  reader -> (int) reader.readVarLong()),
          Long.class,
              Codec.<Long>of(
                  (value, writer) -> writer.writeVarLong(value), BinaryReader::readVarLong),
          byte[].class,
              Codec.<byte[]>of(
                  (value, writer) -> writer.writeBytes(value), BinaryReader::readBytes),
          String.class,
              Codec.<String>of(
                  (value, writer) -> writer.writeString(value), BinaryReader::readString),
          UUID.class,
              Codec.<UUID>of(
                  (value, writer) -> {
                    writer.writeLong(value.getMostSignificantBits());
                    writer.writeLong(value.getLeastSignificantBits());
                  },
                  reader -> new UUID(reader.readLong(), reader.readLong())));

  private static final Map<Type, Codec<?>> CACHE = new ConcurrentHashMap<>();

  private DerivedCodecs() {}

  @SuppressWarnings("unchecked")
  static Codec<Object> getCodec(Type type) {
    Codec<?> codec = CACHE.get(type);
    if (codec == null) {
      codec = createCodec(type);
      CACHE.put(type, codec);
    }
    return (Codec<Object>) codec;
  }

  private static Codec<?> createCodec(Type type) {
    if (type instanceof ParameterizedType generic) {
      Codec<List<Object>> listCodec =
          createListCodec(getCodec(generic.getActualTypeArguments()[0]));
      if (generic.getRawType().equals(List.class)) {
        return listCodec;
      }
      if (generic.getRawType().equals(Optional.class)) {
        return Codec.<Optional<Object>>of(
            (value, writer) -> listCodec.write(value.stream().toList(), writer),
            reader -> listCodec.read(reader).stream().findFirst());
      }
    } else if (type instanceof Class<?> declaration) {
      Codec<?> codec =
          SCALAR_CODECS.get(
              java.lang.invoke.MethodType.methodType(declaration).wrap().returnType());
      codec = codec != null ? codec : findDeclaredCodec(declaration);
      if (codec != null) {
        return codec;
      }
      if (declaration.isEnum()) {
        Object[] constants = declaration.getEnumConstants();
        return Codec.<Object>of(
            (value, writer) -> writer.writeByte(((Enum<?>) value).ordinal()),
            reader -> constants[readTag(reader, constants.length, declaration)]);
      }
      if (declaration.isRecord()) {
        return createRecordCodec(declaration);
      }
      if (declaration.isSealed()) {
        return createSealedCodec(declaration);
      }
    }
    throw new IllegalArgumentException("type=" + type + " has no derivable encoding");
  }

  private static @Nullable Codec<?> findDeclaredCodec(Class<?> type) {
    try {
      var field = type.getDeclaredField("CODEC");
      field.setAccessible(true);
      return (Codec<?>) field.get(null);
    } catch (NoSuchFieldException e) {
      return null;
    } catch (IllegalAccessException e) {
      throw new LinkageError("type=" + type + " has an inaccessible CODEC", e);
    }
  }

  private static Codec<List<Object>> createListCodec(Codec<Object> elementCodec) {
    return Codec.of(
        (elements, writer) -> {
          writer.writeVarLong(elements.size());
          elements.forEach(element -> elementCodec.write(element, writer));
        },
        reader -> {
          List<Object> elements = new ArrayList<>();
          for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            elements.add(elementCodec.read(reader));
          }
          return Collections.unmodifiableList(elements);
        });
  }

  private static Codec<Object> createSealedCodec(Class<?> type) {
    List<Class<?>> subtypes = List.of(type.getPermittedSubclasses());
    List<Codec<Object>> codecs = subtypes.stream().map(DerivedCodecs::getCodec).toList();
    return Codec.of(
        (value, writer) -> {
          int tag = 0;
          while (!subtypes.get(tag).isInstance(value)) {
            tag++;
          }
          writer.writeByte(tag);
          codecs.get(tag).write(value, writer);
        },
        reader -> codecs.get(readTag(reader, codecs.size(), type)).read(reader));
  }

  private static Codec<Object> createRecordCodec(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    List<Codec<Object>> codecs =
        components.stream().map(component -> getCodec(component.getGenericType())).toList();
    List<Method> accessors = components.stream().map(RecordComponent::getAccessor).toList();
    accessors.forEach(accessor -> accessor.setAccessible(true));
    Constructor<?> constructor;
    try {
      constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new LinkageError("type=" + type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
    return Codec.of(
        (value, writer) -> {
          try {
            for (int i = 0; i < codecs.size(); i++) {
              codecs.get(i).write(accessors.get(i).invoke(value), writer);
            }
          } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("an accessor of type=" + type + " failed", e);
          }
        },
        reader -> {
          Object[] arguments = new Object[codecs.size()];
          Arrays.setAll(arguments, i -> codecs.get(i).read(reader));
          try {
            return constructor.newInstance(arguments);
          } catch (ReflectiveOperationException e) {
            throw new MalformedDataException("type=" + type + " rejected its components", e);
          }
        });
  }

  private static int readTag(BinaryReader reader, int tagCount, Class<?> type) {
    int tag = reader.readUnsignedByte();
    if (tag >= tagCount) {
      throw new MalformedDataException("tag=" + tag + " is not defined for type=" + type.getName());
    }
    return tag;
  }
}
