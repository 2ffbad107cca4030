-- The table shapes are those of Saleor, with a marketplace's sellers and offers.
CREATE TABLE product (
    id bigserial PRIMARY KEY, slug varchar(255) NOT NULL UNIQUE, name text NOT NULL, category_id int NOT NULL,
    description jsonb, deleted_at timestamptz);
CREATE TABLE variant (id bigserial PRIMARY KEY, product_id bigint NOT NULL, sku varchar(255) UNIQUE, name text);
CREATE TABLE channel_listing (
    id bigserial PRIMARY KEY, variant_id bigint NOT NULL, channel_id int NOT NULL, currency char(3), price_amount numeric(12, 3),
    UNIQUE (variant_id, channel_id));
CREATE TABLE stock (
    id bigserial PRIMARY KEY, warehouse_id int NOT NULL, variant_id bigint NOT NULL,
    quantity int NOT NULL, quantity_allocated int NOT NULL DEFAULT 0,
    available int GENERATED ALWAYS AS (quantity - quantity_allocated) STORED,
    UNIQUE (warehouse_id, variant_id), CHECK (quantity_allocated <= quantity));
CREATE TABLE seller (id bigserial PRIMARY KEY, name text NOT NULL, rating numeric(2, 1));
CREATE TABLE offer (
    id bigserial PRIMARY KEY, product_id bigint NOT NULL, seller_id bigint NOT NULL, price numeric(12, 2),
    UNIQUE (product_id, seller_id));

-- Each list needs an index that starts with its parent's column.
CREATE INDEX ON product (category_id) WHERE deleted_at IS NULL;
CREATE INDEX ON variant (product_id);
CREATE INDEX ON stock (variant_id);

-- The category list needs the old value of deleted_at, which is nullable and so cannot be in an identity index.
-- postgres-setup --apply sets the other tables' identities, but not one for a nullable column.
ALTER TABLE product REPLICA IDENTITY FULL;

CREATE ROLE lodestar LOGIN;

INSERT INTO product (slug, name, category_id, description)
SELECT 'product-' || i, 'Product ' || i, 1 + i % 20, jsonb_build_object('text', 'The description of product ' || i || '.')
FROM generate_series(1, 500) i;
INSERT INTO variant (product_id, sku, name)
SELECT id, 'SKU-' || id || '-' || size, 'Size ' || size FROM product, generate_series(1, 4) size ORDER BY id, size;
INSERT INTO channel_listing (variant_id, channel_id, currency, price_amount)
SELECT id, channel, (ARRAY['USD', 'EUR', 'JPY'])[channel], 10 + id % 90 FROM variant, generate_series(1, 3) channel;
INSERT INTO stock (warehouse_id, variant_id, quantity) SELECT (id + i * 7) % 20, id, 100 FROM variant, generate_series(1, 2) i;
INSERT INTO seller (name, rating) SELECT 'Seller ' || i, 4.5 FROM generate_series(1, 100) i;
INSERT INTO offer (product_id, seller_id, price) SELECT id, 1 + (id * 7 + i * 31) % 100, 10 + i FROM product, generate_series(1, 5) i;
ANALYZE;
