<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>turnstile-testing</artifactId>
  <description>Simulated clock, event loops, disk and network, and deliberate defects. In no release</description>
  <dependencies>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter</artifactId>
      <version>6.1.3</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
