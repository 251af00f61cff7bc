<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.4.1</version>
  </parent>
  <artifactId>turnstile-changefeed</artifactId>
  <description>Decodes row changes from the log, and publishes them through logical replication slots</description>
  <dependencies>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
