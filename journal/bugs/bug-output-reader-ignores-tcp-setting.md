# `OutputReader` ignored `network_path = "tcp"`

- **Found by:** an independent test of the clients, by a model (reproduction `output_reader_ignores_tcp_setting`).
- **Symptom:** It opened one UDP socket per engine.
- **Cause:** Its connector kept the default of `use_datagrams`.
- **Fix:** It takes that option from the settings.
- **Test:** `test_output_reader_follows_the_transport_settings_of_its_host`.
