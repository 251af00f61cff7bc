package io.turnstile.cli;

import io.turnstile.runtime.message.MessageCodec;
import io.turnstile.runtime.message.Numbering;
import io.turnstile.runtime.message.OpaqueEncoding;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The numbers, names and types of the messages that {@link MessageCodec} derives, as text that a
 * later release can compare with its own.
 */
final class WireSchema {
  enum Kind {
    METHOD,
    RECORD,
    SEALED,
    ENUM,
    /** Its elements are the bytes of samples. */
    OPAQUE
  }

  /**
   * A component, subtype, constant or sample, or a part of a method.
   *
   * @param type the name of a definition, or a literal, in any wrappers such as {@code List:}
   */
  record Element(String name, String type) {}

  record Definition(Kind kind, SortedMap<Integer, Element> elements, Set<Integer> reserved) {}

  private static final String RESERVED = "(reserved)";
  private static final String NONE = "-";

  private final SortedMap<String, Definition> definitions = new TreeMap<>();
  private final Map<String, Class<?>> classesByName = new HashMap<>();

  static WireSchema parse(String text) {
    var schema = new WireSchema();
    for (String block : text.split("\n\n", -1)) {
      List<String[]> lines = block.lines().map(line -> line.strip().split(" ", -1)).toList();
      Definition definition = schema.define(Kind.valueOf(lines.getFirst()[0]), lines.getFirst()[1]);
      for (String[] words : lines.subList(1, lines.size())) {
        if (words[1].equals(RESERVED)) {
          definition.reserved().add(Integer.valueOf(words[0]));
        } else {
          definition.elements().put(Integer.valueOf(words[0]), new Element(words[1], words[2]));
        }
      }
    }
    return schema;
  }

  String format() {
    List<String> blocks = new ArrayList<>();
    definitions.forEach(
        (name, definition) -> {
          SortedMap<Integer, String> lines = new TreeMap<>();
          definition.reserved().forEach(number -> lines.put(number, RESERVED));
          definition
              .elements()
              .forEach((number, element) -> lines.put(number, element.name + " " + element.type));
          var block = new StringBuilder(definition.kind() + " " + name + "\n");
          lines.forEach((number, line) -> block.append("  %d %s\n".formatted(number, line)));
          blocks.add(block.toString());
        });
    return String.join("\n", blocks);
  }

  /** {@code messageTypes} are the request's type and, unless it is bulk data, the response's. */
  WireSchema addMethod(String name, String trafficClass, Type... messageTypes)
      throws ReflectiveOperationException {
    SortedMap<Integer, Element> elements = define(Kind.METHOD, name).elements();
    elements.put(0, new Element("trafficClass", trafficClass));
    for (int i = 0; i < messageTypes.length; i++) {
      elements.put(i + 1, new Element(i == 0 ? "request" : "response", addType(messageTypes[i])));
    }
    return this;
  }

  /** Returns why a node with this schema could not run beside one with {@code released}. */
  List<String> listIncompatibilities(WireSchema released) {
    List<String> problems = new ArrayList<>();
    released.definitions.forEach(
        (name, definition) -> {
          if (definition.kind() == Kind.METHOD) {
            compareTypes(released, name, name, name, problems);
          }
        });
    return problems;
  }

  /** Compares by structure, so a Java type can be renamed or moved. */
  private void compareTypes(
      WireSchema released, String path, String oldType, String newType, List<String> problems) {
    int oldStart = oldType.lastIndexOf(':') + 1;
    int newStart = newType.lastIndexOf(':') + 1;
    Definition before = released.definitions.get(oldType.substring(oldStart));
    Definition after = definitions.get(newType.substring(newStart));
    if (before == null
        || after == null
        || before.kind() != after.kind()
        || !oldType.substring(0, oldStart).equals(newType.substring(0, newStart))) {
      if (before != null && before.kind() == Kind.METHOD) {
        problems.add(path + " was removed");
      } else if (before != null || after != null || !oldType.equals(newType)) {
        problems.add("%s changed from %s to %s".formatted(path, oldType, newType));
      }
      return;
    }
    before
        .elements()
        .forEach(
            (number, old) -> {
              Element current = after.elements().get(number);
              String elementPath = path + "/" + old.name;
              if (current != null && current.name.equals(old.name)) {
                compareTypes(released, elementPath, old.type, current.type, problems);
              } else if (!after.reserved().contains(number)) {
                problems.add(elementPath + " no longer has number=" + number);
              } else if (before.kind() == Kind.RECORD && !released.hasDefault(old.type)) {
                problems.add(elementPath + " was removed, but has no default");
              }
            });
    if (!after.reserved().containsAll(before.reserved())) {
      problems.add(path + " no longer reserves " + before.reserved());
    }
    after
        .elements()
        .forEach(
            (number, added) -> {
              if (after.kind() == Kind.RECORD
                  && !before.elements().containsKey(number)
                  && !hasDefault(added.type)) {
                problems.add(path + "/" + added.name + " is new, but has no default");
              }
            });
  }

  private boolean hasDefault(String type) {
    Definition definition = definitions.get(type);
    return definition == null
        || switch (definition.kind()) {
          case RECORD ->
              definition.elements().values().stream().allMatch(field -> hasDefault(field.type));
          case ENUM -> definition.elements().containsKey(0);
          case METHOD, SEALED, OPAQUE -> false;
        };
  }

  /** Defines {@code type} and all types in it, and returns its name. */
  private String addType(Type type) throws ReflectiveOperationException {
    if (type instanceof ParameterizedType generic) {
      return ((Class<?>) generic.getRawType()).getSimpleName()
          + ":"
          + addType(generic.getActualTypeArguments()[0]);
    }
    Class<?> declaration = MethodType.methodType((Class<?>) type).unwrap().returnType();
    String name = declaration.getTypeName().replaceAll(".*\\.", "").replace('$', '.');
    Class<?> known = classesByName.putIfAbsent(name, declaration);
    if (known == null) {
      addDefinition(declaration, name);
    } else if (!known.equals(declaration)) {
      throw new IllegalArgumentException(known + " and " + declaration + " share name=" + name);
    }
    return name;
  }

  private void addDefinition(Class<?> type, String name) throws ReflectiveOperationException {
    List<Element> elements = new ArrayList<>();
    Kind kind;
    if (Arrays.stream(type.getDeclaredFields())
        .anyMatch(field -> field.getName().equals(OpaqueEncoding.FIELD_NAME))) {
      kind = Kind.OPAQUE;
      for (Object sample : WireSamples.createSamples(type, "sample")) {
        elements.add(new Element("sample", HexFormat.of().formatHex(encodeSample(type, sample))));
      }
    } else if (type.isEnum()) {
      kind = Kind.ENUM;
      for (Object constant : type.getEnumConstants()) {
        elements.add(new Element(((Enum<?>) constant).name(), NONE));
      }
    } else if (type.isRecord()) {
      kind = Kind.RECORD;
      for (RecordComponent component : type.getRecordComponents()) {
        elements.add(new Element(component.getName(), addType(component.getGenericType())));
      }
    } else if (type.isSealed()) {
      kind = Kind.SEALED;
      for (Class<?> subtype : type.getPermittedSubclasses()) {
        elements.add(new Element(subtype.getSimpleName(), addType(subtype)));
      }
    } else {
      return;
    }
    Definition definition = define(kind, name);
    var numbering = new Numbering(type, elements.size());
    for (int i = 0; i < elements.size(); i++) {
      definition.elements().put(numbering.getNumber(i), elements.get(i));
    }
    Arrays.stream(Numbering.getReservedNumbers(type)).forEach(definition.reserved()::add);
  }

  private static <T> byte[] encodeSample(Class<T> type, Object sample) {
    return MessageCodec.derive(type).encode(type.cast(sample));
  }

  private Definition define(Kind kind, String name) {
    var definition = new Definition(kind, new TreeMap<>(), new HashSet<>());
    if (definitions.put(name, definition) != null) {
      throw new IllegalArgumentException("name=" + name + " is defined twice");
    }
    return definition;
  }
}
