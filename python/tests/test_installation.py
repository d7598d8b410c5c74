"""Installs the package as a user would, and runs the examples of the manual against it."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from local_cluster import REPOSITORY


def run_command(*command, **options):
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=300, check=False, **options
    )
    assert result.returncode == 0, result.stderr
    return result.stdout


def build_wheel(directory):
    """Builds a source archive, and the wheel from it."""
    run_command(
        sys.executable, "-m", "build", "--no-isolation", "-o", directory, REPOSITORY / "python"
    )
    return next(directory.glob("*.whl"))


def create_git_url(directory):
    """Commits a copy of the working tree's package, so that uncommitted changes are tested."""
    shutil.copytree(
        REPOSITORY / "python", directory / "python", ignore=shutil.ignore_patterns(".*", "__*__")
    )
    git = ["git", "-C", directory, "-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for arguments in [["init"], ["add", "."], ["commit", "--no-gpg-sign", "-m", "Add the package"]]:
        run_command(*git, *arguments)
    return f"git+{directory.as_uri()}#subdirectory=python"


def list_examples():
    page_paths = ["README.md", "docs/reference/python.md", "docs/guide/questions.md"]
    manual = "".join((REPOSITORY / path).read_text() for path in page_paths)
    return re.findall(r"^```python\n(.*?)^```", manual, re.MULTILINE | re.DOTALL)


@pytest.mark.parametrize("create_source", [build_wheel, create_git_url])
def test_installed_package_runs_the_examples(cluster, dorado_home, tmp_path, create_source):
    source, target = create_source(tmp_path / "source"), tmp_path / "site"
    pip_flags = ["--no-index", "--no-deps", "--no-build-isolation", "--target", target]
    run_command(sys.executable, "-m", "pip", "install", *pip_flags, source)
    assert (target / "dorado/py.typed").exists()
    environment = {**os.environ, "PYTHONPATH": str(target), "DORADO_HOME": str(dorado_home)}

    def run_python(program):
        return run_command(sys.executable, "-c", program, env=environment, cwd=tmp_path)

    assert run_python("import dorado; print(dorado.__file__)").startswith(str(target))
    examples = list_examples()
    assert examples
    outputs = [run_python(example) for example in examples]
    assert "9.6" in outputs[0]
    assert "degC" in outputs[0]
