package io.turnstile.cli;

import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Supplies an option that is not on the command line: {@code --data-dir} from the environment
 * variable {@code TURNSTILE_DATA_DIR}, or else from the key {@code data-dir} of the properties file
 * that {@code --config} names.
 *
 * <p>Each flag needs {@code fallbackValue = "true"}, because picocli otherwise sets a flag on the
 * command line to the opposite of the value that this class supplies.
 */
public final class OptionDefaults implements IDefaultValueProvider {
  private static final String FILE_OPTION = "--config";
  private static final Pattern QUOTED = Pattern.compile("^[\"'`\\p{Pi}\\p{Pf}„]");
  private static final Pattern COMMENT = Pattern.compile("(^|\\h)[#;]|\\h(!|//|--)|;$");
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Z}&&[^ ]]");

  @Override
  public @Nullable String defaultValue(ArgSpec argument) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    String key = option.longestName().substring("--".length());
    OptionSpec fileOption = option.command().findOption(FILE_OPTION);
    if (fileOption == null || option.equals(fileOption)) {
      return checkValue(option, OptionSources.readEnvironmentVariable(key));
    }
    List<String> files = fileOption.originalStringValues();
    CommandLine commandLine = option.command().commandLine();
    OptionSources sources;
    try {
      sources = OptionSources.load(files.isEmpty() ? null : files.getLast());
    } catch (IOException e) {
      throw new ParameterException(commandLine, e.getMessage());
    }
    for (String fileKey : sources.properties().stringPropertyNames()) {
      if (option.command().findOption("--" + fileKey) == null) {
        throw new ParameterException(
            commandLine,
            FILE_OPTION + " " + sources.file() + " has the unknown option '" + fileKey + "'");
      }
    }
    return checkValue(option, sources.findValue(key));
  }

  /** Refuses syntax that other formats remove, and that here would be a part of the value. */
  private static @Nullable String checkValue(OptionSpec option, @Nullable String value) {
    String problem = value == null ? null : findProblem(value);
    if (problem != null) {
      throw new ParameterException(
          option.command().commandLine(),
          "Invalid value for option '%s': '%s' %s".formatted(option.longestName(), value, problem));
    }
    return value;
  }

  private static @Nullable String findProblem(String value) {
    if (value.isEmpty()) {
      return "is empty; give a value, or delete the line";
    }
    if (QUOTED.matcher(value).find()) {
      return "is quoted; remove the quotation marks";
    }
    if (COMMENT.matcher(value).find()) {
      return "ends in a comment or semicolon; a comment needs its own line";
    }
    // picocli would replace an undefined variable with "null".
    if (value.contains("${")) {
      return "has a variable, which is not expanded; give the full value";
    }
    Matcher invisible = INVISIBLE.matcher(value);
    return invisible.find()
        ? "has the invisible character U+%04X; remove it"
            .formatted(invisible.group().codePointAt(0))
        : null;
  }
}
