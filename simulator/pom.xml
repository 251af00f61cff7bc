<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>turnstile-simulator</artifactId>
  <description>Seeded deterministic simulation of a cluster</description>
  <dependencies>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-testing</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
