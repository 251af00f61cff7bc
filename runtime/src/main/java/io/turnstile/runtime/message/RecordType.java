package io.turnstile.runtime.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.turnstile.runtime.MalformedDataException;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;

/** A record, as a message with one field for each component. */
final class RecordType implements MessageType {
  private final Numbering numbering;
  private final Field[] fields;
  private final Method[] accessors;
  private final Constructor<?> constructor;

  RecordType(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    numbering = new Numbering(type, components.length);
    fields = new Field[components.length];
    accessors = new Method[components.length];
    Class<?>[] parameterTypes = new Class<?>[components.length];
    for (int i = 0; i < components.length; i++) {
      fields[i] = ValueTypes.createField(numbering.getNumber(i), components[i].getGenericType());
      accessors[i] = components[i].getAccessor();
      accessors[i].setAccessible(true);
      parameterTypes[i] = components[i].getType();
    }
    try {
      constructor = type.getDeclaredConstructor(parameterTypes);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("type=" + type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  @Override
  public WireValue.Message toWireValue(Object value) {
    var message = new WireValue.Message(fields.length);
    try {
      for (int i = 0; i < fields.length; i++) {
        fields[i].addTo(message, accessors[i].invoke(value));
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("an accessor of type=" + value.getClass() + " failed", e);
    }
    return message;
  }

  @Override
  public Object readBody(CodedInputStream input) throws IOException {
    Object[] arguments = new Object[fields.length];
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int index = numbering.findIndex(WireFormat.getTagFieldNumber(tag));
      if (index < 0) {
        MessageType.skipField(tag, input);
      } else {
        arguments[index] = fields[index].readOccurrence(tag, input, arguments[index]);
      }
    }
    for (int i = 0; i < fields.length; i++) {
      arguments[i] = fields[i].toJavaValue(arguments[i]);
    }
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new MalformedDataException(
          "type=" + constructor.getName() + " rejected its components", e);
    }
  }
}
