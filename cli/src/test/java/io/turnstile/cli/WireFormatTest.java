package io.turnstile.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import io.turnstile.runtime.Codec;
import io.turnstile.runtime.Release;
import io.turnstile.runtime.SystemDisk;
import io.turnstile.runtime.message.ReservedNumbers;
import io.turnstile.transport.BulkMethod;
import io.turnstile.transport.RpcMethod;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * Checks the messages of every peer RPC method against {@code src/test/wire}, which has one schema
 * for each supported release. {@code bin/update-wire-formats} rewrites only that of the build's own
 * version, so a schema is frozen as soon as the next version begins.
 */
final class WireFormatTest {
  private record Method(String name, String trafficClass, Type[] types, List<Codec<?>> codecs) {}

  private static final Path DIRECTORY = Path.of("src/test/wire").toAbsolutePath();

  @Test
  void schemaIsRecordedAndCompatibleWithEveryRelease() throws Exception {
    var schema = new WireSchema();
    for (Method method : listMethods()) {
      schema.addMethod(method.name(), method.trafficClass(), method.types());
    }
    assertThat(Release.CURRENT.name()).isNotEmpty();
    Path ownFile = DIRECTORY.resolve(Release.CURRENT.name() + ".schema");
    if (Boolean.getBoolean("updateWireFormats")) {
      Files.createDirectories(DIRECTORY);
      Files.writeString(ownFile, schema.format());
    }
    assertThat(ownFile)
        .as("if the change is intended, run bin/update-wire-formats")
        .hasContent(schema.format());
    for (Path file : new SystemDisk().listDirectory(DIRECTORY)) {
      assertThat(schema.listIncompatibilities(WireSchema.parse(Files.readString(file))))
          .as("changes since %s", file.getFileName())
          .isEmpty();
    }
  }

  @Test
  void everyMethodHasItsOwnIdAndDecodesItsMessages() throws Exception {
    List<Method> methods = listMethods();
    assertThat(methods.stream().map(method -> method.name().hashCode())).doesNotHaveDuplicates();
    for (Method method : methods) {
      for (int i = 0; i < method.types().length; i++) {
        assertRoundTrips(method.types()[i], method.codecs().get(i));
      }
    }
  }

  @Test
  void acceptsAppendedAndReservedElements() throws Exception {
    enum State {
      OPEN,
      CLOSED
    }
    enum MoreStates {
      OPEN,
      CLOSED,
      FAILED
    }
    record Released(int count, long offset, State state) {}
    record Appended(Integer count, long offset, MoreStates state, Optional<Result> result) {}
    @ReservedNumbers(2)
    record Reduced(int count, State state) {}
    assertThat(compareRequests(Released.class, Appended.class)).isEmpty();
    assertThat(compareRequests(Released.class, Reduced.class)).isEmpty();
  }

  @Test
  void refusesEachIncompatibleChange() throws Exception {
    enum State {
      OPEN,
      CLOSED
    }
    enum SwappedStates {
      CLOSED,
      OPEN
    }
    record Released(int count, int limit, State state) {}
    record Swapped(int limit, int count, State state) {}
    record Shortened(int count, int limit) {}
    record Retyped(int count, List<Integer> limit, State state) {}
    record Renumbered(int count, int limit, SwappedStates state) {}
    record Required(int count, int limit, State state, Result result) {}
    @ReservedNumbers(4)
    record Reserved(int count, int limit, State state) {}
    assertThat(compareRequests(Released.class, Swapped.class))
        .contains("m/request/count no longer has number=1");
    assertThat(compareRequests(Released.class, Shortened.class))
        .containsExactly("m/request/state no longer has number=3");
    assertThat(compareRequests(Released.class, Retyped.class))
        .containsExactly("m/request/limit changed from int to List:int");
    assertThat(compareRequests(Released.class, Renumbered.class))
        .contains("m/request/state/OPEN no longer has number=0");
    assertThat(compareRequests(Released.class, Required.class))
        .containsExactly("m/request/result is new, but has no default");
    assertThat(compareRequests(Required.class, Reserved.class))
        .containsExactly("m/request/result was removed, but has no default");
    assertThat(compareRequests(Reserved.class, Released.class))
        .containsExactly("m/request no longer reserves [4]");
    assertThat(new WireSchema().listIncompatibilities(describeMethod(Released.class)))
        .containsExactly("m was removed");
  }

  sealed interface Result {
    record Done() implements Result {}
  }

  private static List<String> compareRequests(Class<?> releasedType, Class<?> currentType)
      throws ReflectiveOperationException {
    return describeMethod(currentType)
        .listIncompatibilities(WireSchema.parse(describeMethod(releasedType).format()));
  }

  private static WireSchema describeMethod(Class<?> requestType)
      throws ReflectiveOperationException {
    return new WireSchema().addMethod("m", "CONTROL", requestType);
  }

  private static List<Method> listMethods() throws ReflectiveOperationException {
    List<Method> methods = new ArrayList<>();
    for (JavaClass owner : ModuleOrderTest.CLASSES) {
      for (JavaField candidate : owner.getFields()) {
        JavaClass type = candidate.getRawType();
        if ((type.isEquivalentTo(RpcMethod.class) || type.isEquivalentTo(BulkMethod.class))
            && Modifier.isStatic(candidate.reflect().getModifiers())) {
          methods.add(readMethod(candidate.reflect()));
        }
      }
    }
    assertThat(methods).isNotEmpty();
    return methods;
  }

  private static Method readMethod(Field field) throws ReflectiveOperationException {
    field.setAccessible(true);
    Type[] types = ((ParameterizedType) field.getGenericType()).getActualTypeArguments();
    if (field.get(null) instanceof RpcMethod<?, ?> method) {
      return new Method(
          method.name(),
          method.trafficClass().name(),
          types,
          List.of(method.requestCodec(), method.responseCodec()));
    }
    var method = (BulkMethod<?>) field.get(null);
    return new Method(method.name(), "BULK_DATA", types, List.of(method.requestCodec()));
  }

  @SuppressWarnings("unchecked") // The samples have the codec's type.
  private static <T> void assertRoundTrips(Type type, Codec<T> codec)
      throws ReflectiveOperationException {
    for (Object sample : WireSamples.createSamples(type, "message")) {
      byte[] bytes = codec.encode((T) sample);
      assertThat(codec.encode(codec.decode(bytes))).as("round trip of %s", type).isEqualTo(bytes);
    }
  }
}
