<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>turnstile-runtime</artifactId>
  <description>Clock, event loops, disk and binary encoding</description>
</project>
