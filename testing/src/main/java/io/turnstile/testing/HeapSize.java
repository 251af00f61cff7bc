package io.turnstile.testing;

import java.lang.ref.Reference;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that an object graph takes, with compact headers and compressed references.
 * Unlike the used heap after a collection, the result does not depend on other tests in the JVM.
 */
public final class HeapSize {
  private static final int HEADER_BYTES = 8;
  private static final int ALIGNMENT_BYTES = 8;
  private static final int REFERENCE_BYTES = 4;
  private static final Map<Class<?>, Integer> SIZES_BY_PRIMITIVE =
      Map.of(
          boolean.class, 1,
          byte.class, 1,
          char.class, 2,
          short.class, 2,
          int.class, 4,
          float.class, 4,
          long.class, 8,
          double.class, 8);

  /** Through these, the whole JVM is reachable. */
  private static final List<Class<?>> GLOBAL_TYPES =
      List.of(
          Class.class,
          ClassLoader.class,
          Module.class,
          Thread.class,
          Executor.class,
          Reference.class);

  private final List<Class<?>> excludedTypes;
  private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Deque<Object> pendingObjects = new ArrayDeque<>();
  private final Map<Class<?>, List<Field>> fieldsByType = new HashMap<>();
  private final Object unsafe;
  private final Method getFieldOffset;
  private final Method getReference;

  private HeapSize(List<Class<?>> excludedTypes) throws ReflectiveOperationException {
    this.excludedTypes = Stream.concat(GLOBAL_TYPES.stream(), excludedTypes.stream()).toList();
    Class<?> unsafeType = Class.forName("sun.misc.Unsafe");
    Field instance = unsafeType.getDeclaredField("theUnsafe");
    instance.setAccessible(true);
    unsafe = instance.get(null);
    getFieldOffset = unsafeType.getMethod("objectFieldOffset", Field.class);
    getReference = unsafeType.getMethod("getObject", Object.class, long.class);
  }

  /** Returns the bytes that are reachable from {@code root}, except via {@code excludedTypes}. */
  public static long measureReachableBytes(Object root, Class<?>... excludedTypes) {
    try {
      return new HeapSize(List.of(excludedTypes)).visitGraph(root);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the fields of root=" + root.getClass(), e);
    }
  }

  private long visitGraph(Object root) throws ReflectiveOperationException {
    long totalBytes = 0;
    addObject(root);
    while (!pendingObjects.isEmpty()) {
      Object object = pendingObjects.pop();
      long contentBytes = object.getClass().isArray() ? visitArray(object) : visitFields(object);
      totalBytes += Math.ceilDiv(HEADER_BYTES + contentBytes, ALIGNMENT_BYTES) * ALIGNMENT_BYTES;
    }
    return totalBytes;
  }

  private long visitArray(Object array) {
    if (array instanceof Object[] elements) {
      for (Object element : elements) {
        addObject(element);
      }
    }
    long elementBytes = getSizeBytes(array.getClass().getComponentType());
    return Integer.BYTES + elementBytes * Array.getLength(array);
  }

  private long visitFields(Object object) throws ReflectiveOperationException {
    long sizeBytes = 0;
    for (Field field : fieldsByType.computeIfAbsent(object.getClass(), HeapSize::listFields)) {
      sizeBytes += getSizeBytes(field.getType());
      if (!field.getType().isPrimitive()) {
        addObject(readField(object, field));
      }
    }
    return sizeBytes;
  }

  /** Returns null for a field of one of the JDK's own records and lambdas, which is unreadable. */
  private @Nullable Object readField(Object object, Field field)
      throws ReflectiveOperationException {
    Class<?> owner = field.getDeclaringClass();
    if (field.trySetAccessible()) {
      return field.get(object);
    }
    return owner.isRecord() || owner.isHidden()
        ? null
        : getReference.invoke(unsafe, object, getFieldOffset.invoke(unsafe, field));
  }

  private void addObject(@Nullable Object object) {
    if (object != null
        && visitedObjects.add(object)
        && excludedTypes.stream().noneMatch(type -> type.isInstance(object))) {
      pendingObjects.push(object);
    }
  }

  private static List<Field> listFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      Stream.of(owner.getDeclaredFields())
          .filter(field -> !Modifier.isStatic(field.getModifiers()))
          .forEach(fields::add);
    }
    return fields;
  }

  private static int getSizeBytes(Class<?> fieldType) {
    return SIZES_BY_PRIMITIVE.getOrDefault(fieldType, REFERENCE_BYTES);
  }
}
