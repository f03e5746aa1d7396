"""Builds the wheel with CMake. It needs no other Python package, so pip has nothing to download (PEP 517)."""

import base64
import csv
import hashlib
import io
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text(encoding="utf-8"))["project"]
# A system may well lack these, so the wheel carries them. It uses the system's Libgcrypt.
BUNDLED = ("libfmt.", "libisal.", "libIPSec_MB.")

Settings = dict[str, str] | None


def version() -> str:
    return re.findall(r"project\(taketurns VERSION ([\d.]+)", (ROOT / "CMakeLists.txt").read_text(encoding="utf-8"))[0]


def metadata() -> str:
    return (
        f"Metadata-Version: 2.2\nName: {PROJECT['name']}\nVersion: {version()}\nSummary: {PROJECT['description']}\n"
        f"License: {PROJECT['license']}\nRequires-Python: {PROJECT['requires-python']}\n"
    )


def entry_points() -> str:
    return "".join(
        f"[{group}]\n" + "".join(f"{name} = {target}\n" for name, target in entries.items())
        for group, entries in PROJECT["entry-points"].items()
    )


def wheel_tag() -> str:
    python = f"cp{sys.version_info.major}{sys.version_info.minor}"
    return f"{python}-{python}{sys.abiflags}-{re.sub(r'[-.]', '_', sysconfig.get_platform())}"


def output_of(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def compile_into(staging: Path, build: Path) -> None:
    jobs = os.environ.get("JOBS", str(len(os.sched_getaffinity(0))))
    options = ["-DTAKETURNS_PYTHON=ON", f"-DPython_EXECUTABLE={sys.executable}"]
    if not (build / "CMakeCache.txt").exists():
        options += ["-GNinja", "-DTAKETURNS_LAB=OFF"]
    try:
        subprocess.run(["cmake", "-S", ROOT, "-B", build, *options], check=True)
    except (OSError, subprocess.CalledProcessError):
        raise SystemExit("Cannot configure the build. `tools/install-packages build` installs what it needs.") from None
    subprocess.run(["cmake", "--build", build, "-j", jobs, "--target", "taketurns_python"], check=True)
    subprocess.run(["cmake", "--install", build, "--component", "wheel", "--strip", "--prefix", staging], check=True)


def bundle_libraries(folder: Path, licences: Path) -> None:
    """Copies in those of the library's dependencies that come from Debian, each with its licence."""
    (library,) = folder.glob("libtaketurns.so.*")
    # A wheel cannot hold a symbolic link, but the linker reads this script as if it were one.
    (folder / "libtaketurns.so").write_text(f"INPUT({library.name})\n")
    if not shutil.which("dpkg-query"):
        return
    for name, path in re.findall(r"^\s*(\S+) => (/.*) \(0x", output_of("ldd", library), re.MULTILINE):
        if name.startswith(BUNDLED):
            owner = subprocess.run(["dpkg-query", "-S", Path(path).resolve()], capture_output=True, text=True)
            if owner.returncode == 0:
                package = owner.stdout.partition(":")[0]
                shutil.copy(path, folder / name)
                notice = Path("/usr/share/doc", package, "copyright")
                if notice.exists():
                    shutil.copy(notice, licences / package)


def write_archive(staging: Path, record: str, target: Path) -> None:
    rows = io.StringIO()
    table = csv.writer(rows, lineterminator="\n")
    with zipfile.ZipFile(target, "w", zipfile.ZIP_DEFLATED, strict_timestamps=False) as archive:
        for file in sorted(
            filter(Path.is_file, staging.rglob("*")), key=lambda file: (".dist-info" in str(file), file)
        ):
            content = file.read_bytes()
            digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
            table.writerow([file.relative_to(staging), f"sha256={digest}", len(content)])
            archive.write(file, file.relative_to(staging))
        table.writerow([record, "", ""])
        archive.writestr(record, rows.getvalue())


def build_wheel(wheel_directory: str, config_settings: Settings = None, metadata_directory: str | None = None) -> str:
    """The setting `build-dir` names a CMake build folder to use and keep."""
    stem = f"{PROJECT['name']}-{version()}"
    name = f"{stem}-{wheel_tag()}.whl"
    with tempfile.TemporaryDirectory() as scratch:
        staging = Path(scratch, "staging")
        compile_into(staging, Path((config_settings or {}).get("build-dir", Path(scratch, "build"))))
        about = staging / f"{stem}.dist-info"
        (about / "licenses").mkdir(parents=True)
        shutil.copy(ROOT / "LICENSE", about / "licenses")
        bundle_libraries(staging / "taketurns" / "lib", about / "licenses")
        (about / "METADATA").write_text(metadata())
        (about / "entry_points.txt").write_text(entry_points())
        (about / "WHEEL").write_text(
            f"Wheel-Version: 1.0\nGenerator: taketurns\nRoot-Is-Purelib: false\nTag: {wheel_tag()}\n"
        )
        write_archive(staging, f"{about.name}/RECORD", Path(wheel_directory, name))
    return name


def build_sdist(sdist_directory: str, config_settings: Settings = None) -> str:
    stem = f"{PROJECT['name']}-{version()}"
    with tarfile.open(Path(sdist_directory, f"{stem}.tar.gz"), "w:gz") as archive:
        for file in output_of("git", "-C", ROOT, "ls-files", "-z").split("\0")[:-1]:
            archive.add(ROOT / file, f"{stem}/{file}")
        content = metadata().encode()
        entry = tarfile.TarInfo(f"{stem}/PKG-INFO")
        entry.size = len(content)
        archive.addfile(entry, io.BytesIO(content))
    return f"{stem}.tar.gz"


if __name__ == "__main__":
    folder = sys.argv[1]
    print(Path(folder, build_wheel(folder, {"build-dir": f"{folder}/wheel-{wheel_tag()}"})))
