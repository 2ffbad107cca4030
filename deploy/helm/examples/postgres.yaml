# Caches two tables of a PostgreSQL server. docs/connectors/postgres.md describes the settings.
config:
  origin:
    budget: 5000
    postgres:
      url: postgres://lodestar@shop-db.shop.svc.cluster.local:5432/shop?sslmode=verify-full
      tables:
        - {keys: "price:{<id>}", table: products, value_column: price}
        - {keys: "stock:{<product_id>}:<warehouse>", table: inventory, value_column: quantity}

postgres:
  passwordSecret: {name: shop-db-lodestar}
  caSecret: {name: shop-db-ca}
