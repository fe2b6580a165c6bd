"""The host's OpenSSL configuration does not affect a cell."""

import pytest

TLS_SECTIONS = "ssl_conf = tls\n[tls]\nsystem_default = defaults\n[defaults]\n"


@pytest.mark.parametrize("settings", [
    TLS_SECTIONS + "CipherString = DEFAULT@SECLEVEL=4",
    TLS_SECTIONS + "SignatureAlgorithms = RSA-PSS+SHA256",
    "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes",
], ids=["security_level", "signature_algorithms", "fips"])
def test_cell_works_under_a_strict_configuration(start_cell, tmp_path, monkeypatch, settings):
    (tmp_path / "openssl.cnf").write_text(f"openssl_conf = start\n[start]\n{settings}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(tmp_path / "openssl.cnf"))
    cell = start_cell(location_servers=1)
    path = cell.create_volume() + ":/file"
    cell.write_file(path, b"data")
    assert cell.read_file(path) == b"data"
