package io.turnstile.cli.bench;

import io.turnstile.cli.CommandException;
import io.turnstile.cli.ExitCode;
import io.turnstile.workload.sale.SaleOptions;
import java.util.Set;
import picocli.CommandLine.Option;

/** The mixes for which data is loaded, and under which replicas join. */
final class WriteMixOption {
  private static final Set<SaleOptions.Mix> SUPPORTED_MIXES =
      Set.of(
          SaleOptions.Mix.SALE,
          SaleOptions.Mix.SHOP,
          SaleOptions.Mix.SHOP_COVERED,
          SaleOptions.Mix.INTERACTIVE,
          SaleOptions.Mix.RANDOM_UPDATE);

  @Option(
      names = "--mix",
      paramLabel = "MIX",
      description = "sale (default), shop, shop-covered, interactive or random-update.")
  private String mixName = "sale";

  SaleOptions.Mix getMix() {
    SaleOptions.Mix mix = LoadOptions.parseConstant("--mix", mixName, SaleOptions.Mix.class);
    if (!SUPPORTED_MIXES.contains(mix)) {
      throw new CommandException(
          ExitCode.INVALID_ARGUMENTS,
          "Invalid value for option '--mix': "
              + mixName
              + "; expected sale, shop, shop-covered, interactive or random-update");
    }
    return mix;
  }
}
