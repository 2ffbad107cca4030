<?php
// Runs the get, set and mget operations of driver_test.go with phpredis: one JSON line in, one out.
declare(strict_types=1);

$settings = json_decode(fgets(STDIN));
if ($settings->isCluster) {
    $client = new RedisCluster(null, $settings->addresses);
} else {
    [$host, $port] = explode(':', $settings->addresses[0]);
    $client = new Redis();
    $client->connect($host, (int) $port);
}

while ($line = fgets(STDIN)) {
    $arguments = json_decode($line);
    try {
        $client->clearLastError();
        $value = match (array_shift($arguments)) {
            'get' => $client->get(...$arguments),
            'set' => $client->set(...$arguments) ? 'OK' : throw new RuntimeException('SET returned false'),
            'mget' => $client->mget($arguments),
        };
        // phpredis returns false both for nil and for most error replies.
        $reply = ['value' => $value === false ? null : $value, 'error' => $client->getLastError()];
    } catch (Exception $error) {
        $reply = ['error' => $error->getMessage() . ' ' . $client->getLastError()];
    }
    echo json_encode($reply), "\n";
}
