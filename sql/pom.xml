<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.turnstile</groupId>
    <artifactId>turnstile</artifactId>
    <version>0.3.1</version>
  </parent>
  <artifactId>turnstile-sql</artifactId>
  <description>Parser, catalog, types, planner and executor</description>
  <dependencies>
    <dependency>
      <groupId>io.turnstile</groupId>
      <artifactId>turnstile-transaction</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
    </dependency>
    <dependency>
      <groupId>org.postgresql</groupId>
      <artifactId>postgresql</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
  <build>
    <plugins>
      <!-- The protocol's tests use the same in-memory transactions. -->
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.5.1</version>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- Maven resolves the jar even if it skips the tests. -->
              <skip>false</skip>
              <includes>
                <include>**/InMemoryTransactionManager*</include>
              </includes>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
