"""Links set every TLS parameter, whatever the system's openssl.cnf says."""

from pathlib import Path

import pytest

from harness.cluster import Cluster

pytestmark = pytest.mark.parametrize("transport", ["network"])


def use_config(monkeypatch: pytest.MonkeyPatch, directory: Path, modules: str) -> None:
    path = directory / "openssl.cnf"
    path.write_text(f"openssl_conf = modules\n[modules]\n{modules}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(path))


@pytest.mark.parametrize("setting", [
    "MaxProtocol = TLSv1.2", "Protocol = -TLSv1.3", "CipherString = DEFAULT@SECLEVEL=5",
    "VerifyMode = Require",
    "Groups = P-384\nSignatureAlgorithms = RSA+SHA256\nRecordPadding = 16384"])
def test_system_defaults_do_not_block_links(cluster: Cluster, monkeypatch: pytest.MonkeyPatch,
                                            tmp_path: Path, setting: str) -> None:
    use_config(monkeypatch, tmp_path, "ssl_conf = contexts\n[contexts]\n"
                                      f"system_default = defaults\n[defaults]\n{setting}")
    cluster.start()
    cluster.commit_orders(100)


def test_refusal_names_an_error_of_the_library(cluster: Cluster, monkeypatch: pytest.MonkeyPatch,
                                               tmp_path: Path) -> None:
    cluster.start()
    use_config(monkeypatch, tmp_path, "alg_section = algorithms\n[algorithms]\n"
                                      "default_properties = provider=missing")
    result = cluster.run_command("submit", "--firm", 0, "--timeout", 2, stdin="order\n")
    assert result.returncode == 1 and "OpenSSL failed in" in result.stdout + result.stderr
