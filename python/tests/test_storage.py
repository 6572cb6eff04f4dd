"""Python reaches a bucket at the command's server and as the command's identity, or refuses."""

import os

import pytest

import lockstep
from lockstep import storage

ACCOUNT = {"AZURE_STORAGE_ACCOUNT_NAME": "me"}


@pytest.fixture
def settings(monkeypatch):
    for name in os.environ:
        if name.startswith(("AWS_", "AZURE_", "GOOGLE_")):
            monkeypatch.delenv(name)
    return lambda given: [monkeypatch.setenv(*setting) for setting in given.items()]


@pytest.mark.parametrize(
    "scheme, given, expected",
    [
        (
            "s3",
            {"AWS_ENDPOINT_URL_S3": "http://a", "AWS_ENDPOINT": "http://b"},
            {"endpoint_override": "http://a"},
        ),
        ("s3", {"AWS_SKIP_SIGNATURE": "true", "AWS_REQUEST_PAYER": "false"}, {"anonymous": True}),
        ("gs", {"GOOGLE_BASE_URL": "http://a:1"}, {"endpoint_override": "a:1", "scheme": "http"}),
        ("gs", {"GOOGLE_BEARER_TOKEN": "secret"}, {"access_token": "secret"}),
        ("az", ACCOUNT | {"AZURE_STORAGE_ACCESS_KEY": "a2V5"}, {"account_key": "a2V5"}),
        (
            "az",
            {"AZURE_STORAGE_ACCOUNT": "me", "AZURE_STORAGE_KEY": "a2V5"},
            {"account_name": "me", "account_key": "a2V5"},
        ),
        (
            "az",
            {"AZURE_STORAGE_CONNECTION_STRING": "AccountName=me;AccountKey=a2U=;EndpointSuffix=cn"},
            {"account_name": "me", "account_key": "a2U=", "blob_storage_authority": ".blob.cn"},
        ),
        (
            "az",
            {
                "AZURE_STORAGE_CONNECTION_STRING": "BlobEndpoint=https://me.blob.cn/;SharedAccessSignature=sig=x"
            },
            {"account_name": "me", "sas_token": "?sig=x"},
        ),
        ("az", ACCOUNT | {"AZURE_STORAGE_SAS_TOKEN": "sig=x"}, {"sas_token": "?sig=x"}),
        ("az", ACCOUNT | {"AZURE_STORAGE_ENDPOINT": "http://a:1/me"}, {"blob_storage_authority": "a:1"}),
        ("az", ACCOUNT | {"AZURE_ENDPOINT": "https://me.blob.cn"}, {"blob_storage_authority": ".blob.cn"}),
    ],
)
def test_a_setting_of_the_command_reaches_arrow(scheme, given, expected, settings):
    settings(given)
    files, _ = storage.locate(f"{scheme}://bucket/path")
    _, (arguments,) = files.__reduce__()
    assert {name: arguments[name] for name in expected} == expected


@pytest.mark.parametrize(
    "scheme, name",
    [
        ("s3", "AWS_REQUEST_PAYER"),
        ("s3", "AWS_SERVER_SIDE_ENCRYPTION"),
        ("gs", "GOOGLE_SERVICE_ACCOUNT"),
        ("gs", "GOOGLE_SERVICE_ACCOUNT_KEY"),
        ("az", "AZURE_STORAGE_TOKEN"),
    ],
)
@pytest.mark.filterwarnings("ignore:the temporary folder")
def test_a_setting_that_arrow_cannot_follow_is_refused_before_any_job(scheme, name, settings):
    settings({name: "true", "AWS_ENDPOINT_URL": "http://127.0.0.1:1"})
    client = lockstep.Connection(lockstep.cluster.RunningCluster(f"{scheme}://bucket/cluster"))
    with pytest.raises(lockstep.UsageError, match=f"cannot follow {name};"):
        client.wcc([(1, 2)], output=f"{scheme}://bucket/out")
