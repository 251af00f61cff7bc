<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>turnstile-consensus</artifactId>
  <description>Raft on the change log, the recovery gate and the choice of voters</description>
  <dependencies>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-replication</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
