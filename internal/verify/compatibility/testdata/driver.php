<?php
// Runs the get, set, mget and transaction operations of driver_test.go with phpredis: one JSON line in, one out.
declare(strict_types=1);

$settings = json_decode(fgets(STDIN));
if ($settings->isCluster) {
    $client = new RedisCluster(null, $settings->addresses, 0, 0, false, $settings->password ?? null);
} else {
    [$host, $port] = explode(':', $settings->addresses[0]);
    $client = new Redis();
    $client->connect($host, (int) $port);
    if (isset($settings->password)) {
        $client->auth($settings->password);
    }
}

function runTransaction(Redis|RedisCluster $client, array $commands): array
{
    $client->multi();
    foreach (array_chunk($commands, 2) as [$name, $key]) {
        $name === 'set' ? $client->set($key, $key) : $client->get($key);
    }
    $replies = $client->exec();
    return $replies && !in_array(false, $replies, true) ? $replies : throw new RuntimeException('EXEC returned false');
}

while ($line = fgets(STDIN)) {
    $arguments = json_decode($line);
    try {
        $client->clearLastError();
        $value = match (array_shift($arguments)) {
            'get' => $client->get(...$arguments),
            'set' => $client->set(...$arguments) ? 'OK' : throw new RuntimeException('SET returned false'),
            'mget' => $client->mget($arguments),
            'transaction' => runTransaction($client, $arguments),
        };
        // phpredis returns false both for nil and for most error replies.
        $reply = ['value' => $value === false ? null : $value, 'error' => $client->getLastError()];
    } catch (Exception $error) {
        $reply = ['error' => $error->getMessage() . ' ' . $client->getLastError()];
    }
    echo json_encode($reply), "\n";
}
