# The Slurm recipe gave eight ranks one core

## Found by

A tester who checked assumptions against outside sources.

## How it showed

On a Slurm that hands out single cores, a node's eight ranks and their network threads shared one.

## Cause

The recipe asked for no cores.

## Fix

It asks for 16, passes them on to `srun`, and stops if a node has fewer cores than ranks.

## Cost

On smaller nodes, give `--cpus-per-task`.

## Test

`trial/slurm-recipe-gives-eight-ranks-one-core`, which needs Slurm's programs.
