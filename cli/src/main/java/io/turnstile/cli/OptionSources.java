package io.turnstile.cli;

import io.turnstile.runtime.TextFiles;
import java.io.IOException;
import java.io.StringReader;
import java.util.Locale;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.TypeConversionException;

/** The environment and the {@code --config} file. A key is an option's name without the dashes. */
record OptionSources(@Nullable String file, Properties properties) {
  /** Reads the file that {@code fileArgument} names, or else {@code TURNSTILE_CONFIG}, if any. */
  static OptionSources load(@Nullable String fileArgument) throws IOException {
    String file = fileArgument != null ? fileArgument : readEnvironmentVariable("config");
    var properties = new Properties();
    if (file != null) {
      try {
        properties.load(new StringReader(TextFiles.readText(Options.parsePath(file))));
      } catch (TypeConversionException e) {
        throw new IOException("Invalid value for option '--config': " + e.getMessage(), e);
      } catch (IOException | IllegalArgumentException e) {
        throw new IOException("--config " + file + " cannot be read: " + e, e);
      }
    }
    return new OptionSources(file, properties);
  }

  static @Nullable String readEnvironmentVariable(String key) {
    String value =
        System.getenv("TURNSTILE_".concat(key.toUpperCase(Locale.ROOT).replace('-', '_')));
    return value == null || value.isEmpty() ? null : value;
  }

  /** Returns the value in the environment, or else that in the file. */
  @Nullable String findValue(String key) {
    String variable = readEnvironmentVariable(key);
    String property = properties.getProperty(key);
    return variable != null || property == null ? variable : property.strip();
  }
}
