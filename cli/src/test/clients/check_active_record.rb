# Migrates, dumps and reloads the schema, and sells a seat with Rails' Active Record.
require "active_record"
require "stringio"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV.fetch("PGDATABASE"))
ActiveRecord::Migration.verbose = false

class CreateSale < ActiveRecord::Migration[6.1]
  def change
    enable_extension "plpgsql"
    enable_extension "pgcrypto"
    create_table :rails_buyers, id: :uuid do |table|
      table.string :email, null: false, index: { unique: true }
      table.inet :last_address
      table.timestamps
    end
    create_table :rails_seats do |table|
      table.references :rails_buyer, type: :uuid, foreign_key: true
    end
  end
end

class RailsBuyer < ActiveRecord::Base
  has_many :rails_seats
end

class RailsSeat < ActiveRecord::Base
  belongs_to :rails_buyer, optional: true
end

def dump_schema
  ActiveRecord::SchemaDumper.ignore_tables = [/^(?!rails_)/]
  ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
end

CreateSale.migrate(:up)
schema = dump_schema
raise "unexpected schema: #{schema}" unless schema.include?('enable_extension "pgcrypto"') && schema.include?("t.inet")

eval(schema)
raise "the reloaded schema differs: #{dump_schema}" unless dump_schema == schema

seat = RailsSeat.create!
buyer = RailsBuyer.create!(email: "ada@example.com", last_address: "10.0.0.1")
seat.with_lock { seat.update!(rails_buyer: buyer) }
found = RailsBuyer.joins(:rails_seats).find_by!(last_address: IPAddr.new("10.0.0.1"))
raise "unexpected buyer: #{found.inspect}" unless found == buyer

puts "passed"
