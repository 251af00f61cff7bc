package io.turnstile.testing.defect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class SourceEditTest {
  @ParameterizedTest
  @EnumSource
  void matchesTheCurrentSources(Defect defect) throws IOException {
    assertThat(DefectiveBuild.editSources(defect.listEdits())).isNotEmpty();
  }

  @Test
  void nextReleaseMatchesTheCurrentSources() throws IOException {
    assertThat(DefectiveBuild.editSources(NextRelease.EDITS)).isNotEmpty();
  }

  @Test
  void ignoresWhitespaceAndRequiresOneMatch() {
    SourceEdit edit = SourceEdit.replace("Example", "file.sync();", "");
    assertThat(edit.applyTo("{file\n  .sync();}")).isEqualTo("{}");
    assertThatThrownBy(() -> edit.applyTo("{}")).hasMessageContaining("matchCount=0");
    assertThatThrownBy(() -> edit.applyTo("file.sync(); file.sync();"))
        .hasMessageContaining("matchCount=2");
  }
}
